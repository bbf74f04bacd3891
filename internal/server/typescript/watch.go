package typescript

import (
	"context"
	"iter"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

const (
	// Polling, unlike file system events, sees every kind of save, mount and symbolic link alike.
	pollInterval = 100 * time.Millisecond
	// settleDelay lets an editor finish writing a file.
	settleDelay = 30 * time.Millisecond
	// A failed build is repeated, because the fix may be a file that it never read.
	retryInterval = 500 * time.Millisecond
)

// Watch yields the result of Build at once, and again whenever a module or a file that one imports
// changes, until ctx ends. It does not repeat an error while the files stay the same.
func Watch(ctx context.Context, appDirectory string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		root, err := resolveDirectory(appDirectory)
		if err != nil {
			yield(nil, err)
			return
		}
		var previousFailure string
		for ctx.Err() == nil {
			sources := sourceState{root: root, stamps: map[string]fileStamp{}}
			sources.modules, sources.ignoredFiles, _ = findModules(root) // buildBundle reports the error
			encodedBundle, err := buildBundle(root, sources.recordFile)
			if (err == nil || err.Error() != previousFailure) && !yield(encodedBundle, err) {
				return
			}
			previousFailure = ""
			if err == nil {
				sources.waitForChange(ctx)
				continue
			}
			retryContext, cancel := context.WithTimeout(ctx, retryInterval)
			if !sources.waitForChange(retryContext) {
				previousFailure = err.Error()
			}
			cancel()
		}
	}
}

// sourceState is what a build saw. Each stamp is taken before its file is read, so no edit is missed.
type sourceState struct {
	root         string
	modules      []esbuild.EntryPoint
	ignoredFiles []string
	mutex        sync.Mutex
	stamps       map[string]fileStamp
}

// fileStamp is zero for a missing file.
type fileStamp struct {
	modificationTime int64
	sizeBytes        int64
}

func getFileStamp(file string) fileStamp {
	info, err := os.Stat(file)
	if err != nil {
		return fileStamp{}
	}
	return fileStamp{info.ModTime().UnixNano(), info.Size()}
}

func (s *sourceState) recordFile(file string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.stamps[file]; !exists {
		s.stamps[file] = getFileStamp(file)
	}
}

// refresh updates the state, and reports whether it changed.
func (s *sourceState) refresh() bool {
	previousModules, previousIgnoredFiles, previousStamps := s.modules, s.ignoredFiles, maps.Clone(s.stamps)
	s.modules, s.ignoredFiles, _ = findModules(s.root)
	for file := range s.stamps {
		s.stamps[file] = getFileStamp(file)
	}
	return !slices.Equal(previousModules, s.modules) || !slices.Equal(previousIgnoredFiles, s.ignoredFiles) || !maps.Equal(previousStamps, s.stamps)
}

// waitForChange returns once the sources have changed and are stable again, or when ctx ends. It
// reports whether they changed.
func (s *sourceState) waitForChange(ctx context.Context) (hasChanged bool) {
	for delay := pollInterval; ; {
		select {
		case <-ctx.Done():
			return hasChanged
		case <-time.After(delay):
		}
		if s.refresh() {
			hasChanged, delay = true, settleDelay
		} else if hasChanged {
			return true
		}
	}
}
