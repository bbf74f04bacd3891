package itemapp

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/readset/readset"
)

// Claims is the argument of LANGUAGEActions:claim, which inserts rows with the amount 0 and schedules a Message for each.
type Claims struct {
	Items Range  `json:"items"`
	URL   string `json:"url"`
	Fails bool   `json:"fails"` // the mutation throws at its end
}

// Message is the argument of the actions, which post ID to URL. LANGUAGEActions:notify then stores the answer as the text of
// that row, and increments its amount.
type Message struct {
	ID  string `json:"id"`
	URL string `json:"url"`
}

type answer struct {
	ID   string `json:"id"`
	Text string `json:"text"`
}

func postMessage(ctx *readset.ActionContext, message Message) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, message.URL, strings.NewReader(message.ID))
	if err != nil {
		return "", err
	}
	request.Header.Set("Idempotency-Key", ctx.GetJobID())
	response, err := ctx.NewHTTPClient().Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("status %d", response.StatusCode)
	}
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

func addActions(app *readset.App, table *readset.Table[Item]) {
	readset.Mutation(app, "goActions:claim", func(ctx *readset.MutationContext, args Claims) (int, error) {
		count, err := args.Items.sumOver(func(rank int, id string) (int, error) {
			_, err := ctx.RunAfter(0, "goActions:notify", Message{id, args.URL})
			return 1, cmp.Or(err, table.Insert(ctx, &Item{ID: id, Group: args.Items.Group, Rank: rank}))
		})
		if args.Fails {
			return 0, readset.NewError("refused", nil)
		}
		return count, err
	})
	readset.Action(app, "goActions:post", postMessage)
	readset.InternalAction(app, "goActions:notify", func(ctx *readset.ActionContext, message Message) (any, error) {
		text, err := postMessage(ctx, message)
		if err != nil {
			return nil, err
		}
		return readset.RunMutation[any](ctx, "goActions:storeAnswer", answer{message.ID, text}, readset.IdempotencyKey(ctx.GetJobID()))
	}, readset.Retry(readset.RetryPolicy{InitialBackoff: 100 * time.Millisecond}))
	readset.InternalMutation(app, "goActions:storeAnswer", func(ctx *readset.MutationContext, args answer) (any, error) {
		amount, err := getAmount(table.Get(ctx, args.ID))
		if err != nil {
			return nil, err
		}
		return nil, table.Patch(ctx, readset.Fields{"amount": amount + 1, "text": args.Text}, args.ID)
	})
}
