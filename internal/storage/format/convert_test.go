package format

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/readset/readset/internal/cluster/wire"
)

// fillFields gives every field a value of its own, so that a conversion that omits or swaps one shows.
func fillFields(message protoreflect.Message, lastValue *int) {
	for index := range message.Descriptor().Fields().Len() {
		if field := message.Descriptor().Fields().Get(index); field.IsList() {
			list := message.Mutable(field).List()
			list.Append(fillValue(list.NewElement(), lastValue))
		} else {
			message.Set(field, fillValue(message.NewField(field), lastValue))
		}
	}
}

func fillValue(value protoreflect.Value, lastValue *int) protoreflect.Value {
	*lastValue++
	switch typed := value.Interface().(type) {
	case protoreflect.Message:
		fillFields(typed, lastValue)
		return value
	case bool:
		return protoreflect.ValueOf(true)
	case string:
		return protoreflect.ValueOf(string(rune('0' + *lastValue)))
	case []byte:
		return protoreflect.ValueOf([]byte{byte(*lastValue)})
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(1))
	case uint32:
		return protoreflect.ValueOf(uint32(*lastValue))
	}
	return protoreflect.ValueOf(uint64(*lastValue))
}

func newFilled[Message proto.Message](message Message) Message {
	fillFields(message.ProtoReflect(), new(int))
	return message
}

// requireSameBytes holds where the stored form has the field numbers of the wire form, which version 1 stored.
func requireSameBytes(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	expectedBytes, _ := proto.Marshal(expected)
	actualBytes, _ := proto.Marshal(actual)
	require.Equal(t, expectedBytes, actualBytes, "expected %v, got %v", expected, actual)
}

func TestConversionsKeepEveryField(t *testing.T) {
	info := newFilled(&wire.ClusterInfo{})
	info.FounderAddress, info.JoinAddresses, info.AdvertisedAddress = "", nil, "" // of an empty store, which stores no description
	info.IsWaitingCopy = false                                                    // of one answer
	requireSameBytes(t, info, NewClusterInfo(info))
	requireSameBytes(t, info, NewClusterInfo(info).ToWire())
	require.Nil(t, (&ClusterInfo{}).ToWire().SystemRegion)

	fields := (&wire.SystemRequest{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if request, field := (&wire.SystemRequest{}), fields.Get(index); field.Name() != "raise_ceiling" {
			request.ProtoReflect().Set(field, fillValue(request.ProtoReflect().NewField(field), new(int)))
			if activation := request.GetActivateCatalog(); activation != nil {
				activation.IsExplicit, activation.IsExact = false, false // only the leader uses them
			}
			requireSameBytes(t, request, NewSystemChange(request))
		}
	}
}

func TestOnlyASinglePartInASingleRegionIsStoredWithoutParticipants(t *testing.T) {
	prepare := newFilled(&wire.Prepare{})
	stored := NewPrepare(prepare)
	requireSameBytes(t, prepare.Id, stored.Id)
	requireSameBytes(t, prepare.Priority, stored.Priority)
	requireSameBytes(t, prepare.Records[0], stored.Records[0])
	require.Equal(t,
		[]any{prepare.CatalogVersion, prepare.Reads, prepare.Writes, prepare.PartIndex, prepare.PartCount, prepare.Participants[0].RegionId, prepare.Participants[0].StoreId},
		[]any{stored.CatalogVersion, stored.Reads, stored.Writes, stored.PartIndex, stored.PartCount, stored.Participants[0].RegionId, stored.Participants[0].StoreIds[0]})

	prepare.PartCount = 1
	require.Empty(t, NewPrepare(prepare).Participants)
	prepare.Participants = append(prepare.Participants, &wire.Participant{})
	require.Len(t, NewPrepare(prepare).Participants, 2)
}

func TestCurrentProposalIsNotUpgraded(t *testing.T) {
	proposal := &Proposal{Term: 1, Commands: []*Command{{}, {}}}
	require.False(t, proposal.UpgradeLegacy())
	require.Len(t, proposal.Commands, 2)
}
