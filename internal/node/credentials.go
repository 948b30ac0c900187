package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/pki"
)

// openCredentials loads only the keys that the node's roles need. The keyring is nil on a storage node.
func (n *Node) openCredentials() (certificates *pki.Source, keyring *pki.Keyring, err error) {
	directory := n.config.ConfigDirectory
	if !cluster.IsControlPlane(n.config.Roles) {
		certificates, err = n.openStorageCertificate()
		return certificates, nil, err
	}
	// A directory of version 1 that holds the CA's key, such as a local cluster's, needs no operator.
	if hasAuthorityKey(directory) {
		if err := pki.IssueControl(directory); err != nil {
			return nil, nil, fmt.Errorf("issue the control certificate in %s: %w", directory, err)
		}
	}
	if certificates, err = pki.OpenNodeSource(directory, pki.Control, n.logger); err == nil {
		keyring, err = pki.LoadKeyring(directory, n.config.hasRole(clusterpb.Role_ROLE_GATEWAY))
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; every role but storage needs control.crt and control.key, and a gateway also secrets.key: "+
			"run 'mobula admin cert issue-control' where ca.key is, and copy them here", err)
	}
	return certificates, keyring, err
}

func hasAuthorityKey(directory string) bool {
	_, err := os.Stat(pki.Authority.GetKeyPath(directory))
	return err == nil
}

// openStorageCertificate issues the node's own certificate if it lacks one and has the CA's key, as in a local cluster.
func (n *Node) openStorageCertificate() (*pki.Source, error) {
	directory, name := n.config.ConfigDirectory, n.config.Name
	var issueErr error
	if hasAuthorityKey(directory) {
		issueErr = pki.IssueNodes(directory, []string{name})
	}
	if pki.SelectStorageName(directory, name) == pki.Node {
		n.logger.Warn("this node uses the shared node.key, with which it can pose as any storage node; see 'mobula admin cert issue-node --help'",
			"issue_error", issueErr)
	}
	certificates, err := pki.OpenStorageSource(directory, name, n.logger)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w; run 'mobula admin cert issue-node --dir DIR %s' where ca.key is, "+
			"and copy %[3]s.crt and %[3]s.key to %[4]s", err, name, pki.GetOwnName(name), directory), issueErr)
	}
	return certificates, nil
}
