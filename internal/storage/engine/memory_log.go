package engine

import (
	"bytes"
	"slices"
)

// memoryLog is the Log of a Memory, whose mutex guards it.
type memoryLog struct {
	engine   *Memory
	frames   []memoryFrame
	unsynced *memoryFrame
	segment  uint64
}

type memoryFrame struct {
	segment uint64
	data    []byte
}

// GetLog implements Engine.
func (m *Memory) GetLog() Log { return &m.log }

func (l *memoryLog) Replay(visit func(frame []byte) error) error {
	l.engine.mutex.Lock()
	frames := slices.Clone(l.frames)
	l.engine.mutex.Unlock()
	for _, frame := range frames {
		if err := visit(frame.data); err != nil {
			return err
		}
	}
	return nil
}

func (l *memoryLog) Append(frame []byte) error {
	m := l.engine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writeError != nil {
		return m.writeError
	}
	l.unsynced = &memoryFrame{l.segment, bytes.Clone(frame)}
	if m.waitForDisk(); m.writeError == nil {
		l.frames, l.unsynced = append(l.frames, *l.unsynced), nil
	}
	return m.writeError
}

func (l *memoryLog) StartSegment() (uint64, error) {
	l.engine.mutex.Lock()
	defer l.engine.mutex.Unlock()
	l.segment++
	return l.segment, l.engine.writeError
}

func (l *memoryLog) RemoveSegments(number uint64) error {
	l.engine.mutex.Lock()
	defer l.engine.mutex.Unlock()
	if l.engine.writeError == nil {
		l.frames = slices.DeleteFunc(l.frames, func(frame memoryFrame) bool { return frame.segment < number })
	}
	return l.engine.writeError
}
