package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// localServer tells the user's other commands about a server on loopback, so that they need neither
// --url nor --admin-token-file.
type localServer struct {
	URL              string   `json:"url"`
	AdminTokenFile   string   `json:"adminTokenFile"`
	StorageAddresses []string `json:"storageAddresses"`
	CertsDirectory   string   `json:"certsDirectory,omitempty"`
}

func getLocalServerDirectory() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	return filepath.Join(cacheDirectory, "readset", "servers"), err
}

// recordLocalServer writes a record that counts until remove is called or the process ends. The
// process holds a lock on it, so that a killed server's token is never sent to the next owner of its
// port.
func recordLocalServer(server localServer) (remove func(), err error) {
	directory, err := getLocalServerDirectory()
	if err != nil {
		return nil, err
	}
	if server.AdminTokenFile, err = filepath.Abs(server.AdminTokenFile); err != nil {
		return nil, err
	}
	if server.CertsDirectory != "" {
		if server.CertsDirectory, err = filepath.Abs(server.CertsDirectory); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, strconv.Itoa(os.Getpid())+"-*.json")
	if err != nil {
		return nil, err
	}
	remove = func() { _ = errors.Join(os.Remove(file.Name()), file.Close()) } // an unlocked record is ignored
	if err := errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_EX), json.NewEncoder(file).Encode(server)); err != nil {
		remove()
		return nil, err
	}
	return remove, nil
}

// listLocalServers returns the running servers, and deletes the records of killed ones.
func listLocalServers() (servers []localServer) {
	directory, err := getLocalServerDirectory()
	if err != nil {
		return nil
	}
	names, _ := fs.Glob(os.DirFS(directory), "*.json") // the pattern is well formed
	for _, name := range names {
		file, err := os.Open(filepath.Join(directory, name))
		if err != nil {
			continue
		}
		var server localServer
		if json.NewDecoder(file).Decode(&server) == nil {
			if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
				_ = os.Remove(file.Name()) // another command may have removed it
			} else {
				servers = append(servers, server)
			}
		}
		_ = file.Close()
	}
	return servers
}

// findLocalServer returns the record of serverURL, without a token file if there is none. For an
// empty serverURL it returns a server of the only running cluster.
func findLocalServer(serverURL string) (localServer, error) {
	servers := listLocalServers()
	var urls []string
	tokenFiles := map[string]bool{}
	for _, server := range servers {
		if server.URL == strings.Replace(serverURL, "//localhost:", "//127.0.0.1:", 1) {
			return server, nil
		}
		urls, tokenFiles[server.AdminTokenFile] = append(urls, server.URL), true
	}
	switch {
	case serverURL != "" && !strings.HasPrefix(serverURL, "http://") && !strings.HasPrefix(serverURL, "https://"):
		return localServer{}, fmt.Errorf("--url %q must start with http:// or https://", serverURL)
	case serverURL != "":
		return localServer{URL: serverURL}, nil
	case len(tokenFiles) == 0:
		return localServer{}, errors.New("no server is running on this machine, on loopback and with an admin token file: start `readset dev`, or pass --url")
	case len(tokenFiles) > 1:
		return localServer{}, fmt.Errorf("several clusters are running on this machine: pass --url with one of %s", strings.Join(urls, ", "))
	}
	return servers[0], nil
}
