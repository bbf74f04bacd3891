package engine

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// isOriginal reports whether the store's files show no sign of being a copy.
func (v *inventory) isOriginal(stored storedInventory, tail storedTail) (bool, error) {
	// A file in the lower layer of an overlay has the id of its original until it is opened for writing.
	file, err := v.fileSystem.OpenReadWrite(v.getPath(inventoryName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	fileID, err := getFileID(file)
	// Hard links keep the ids of files, but no copy keeps the birth time of a directory.
	isSameDirectory := stored.DirectoryBirthTime == "" || stored.DirectoryBirthTime == v.directoryBirthTime
	return fileID == stored.FileID && isSameDirectory && !isTailAhead(stored, tail), errors.Join(err, file.Close())
}

// isTailAhead reports whether tail follows a later segment than any that stored lists. A store lists a segment before it
// writes to it. But hard links share the tail, which is overwritten, and not the inventory, which is replaced. So this
// shows that another store with links to these files has run, whichever directory the links are in now.
func isTailAhead(stored storedInventory, tail storedTail) bool {
	for name := range stored.Files {
		if filepath.Dir(name) == logDirectoryName && name >= tail.Name { // segment numbers have a fixed width
			return false
		}
	}
	return tail.Name != ""
}

// readDirectoryBirthTime omits the inode number, which some overlays assign anew to a directory at each mount.
func (v *inventory) readDirectoryBirthTime() error {
	directory, err := v.fileSystem.OpenDir(v.directory)
	if err != nil {
		return err
	}
	_, v.directoryBirthTime, err = statIdentity(directory)
	return errors.Join(err, directory.Close())
}

// getFileID returns the inode number and birth time of file. Only a hard link or a clone of the volume keeps both, and
// neither changes with a rename, a new owner, or a mount on another machine.
func getFileID(file vfs.File) (string, error) {
	inode, birthTime, err := statIdentity(file)
	if inode == "" {
		return "", err
	}
	return inode + "-" + birthTime, err
}
