package pki

// A storage node's own certificate, node-NAME.crt, names it, so its holder can act as no other node.
// Up to version 4, a new cluster also got node.crt, which the storage nodes without their own certificate share.

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"regexp"
	"strings"
)

const (
	// nodeScheme is the scheme of the URI whose rest is the node's name.
	nodeScheme    = "mobula-node"
	ownNamePrefix = "node-"
)

// NodeNamePattern matches the valid names of nodes.
var NodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,127}$`)

// GetOwnName returns the name of a storage node's own certificate.
func GetOwnName(node string) Name { return Name(ownNamePrefix + node) }

// GetNodeName returns the storage node that a verified certificate names, or "".
func GetNodeName(certificate *x509.Certificate) string {
	for _, uri := range certificate.URIs {
		if uri.Scheme == nodeScheme {
			return uri.Opaque
		}
	}
	return ""
}

// SelectStorageName returns a storage node's own certificate, unless directory has only the shared one.
func SelectStorageName(directory, node string) Name {
	if GetOwnName(node).isAbsent(directory) && !Node.isAbsent(directory) {
		return Node
	}
	return GetOwnName(node)
}

func (n Name) isAbsent(directory string) bool {
	_, err := os.Stat(n.GetCertificatePath(directory))
	return errors.Is(err, fs.ErrNotExist)
}

func listOwnNames(directory string) (names []Name, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name, isCertificate := strings.CutSuffix(entry.Name(), ".crt"); isCertificate &&
			strings.HasPrefix(name, ownNamePrefix) {
			names = append(names, Name(name))
		}
	}
	return names, err
}

func validateNodeNames(nodes []string) error {
	for _, node := range nodes {
		if !NodeNamePattern.MatchString(node) {
			return fmt.Errorf("node name %q does not match %s", node, NodeNamePattern)
		}
	}
	return nil
}

// IssueNodes writes each node's own certificate and key. It keeps a pair that ca.crt accepts, and replaces any other.
func IssueNodes(directory string, nodes []string) error {
	if err := validateNodeNames(nodes); err != nil {
		return err
	}
	authority, err := Authority.loadPair(directory)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		name := GetOwnName(node)
		if pair, err := name.loadPair(directory); err == nil && checkIssued(pair.Leaf, authority.Leaf) == nil {
			continue
		}
		template := newNodeTemplate()
		template.URIs = []*url.URL{{Scheme: nodeScheme, Opaque: node}}
		setGeneration(template, "", getGeneration(authority.Leaf, node))
		if err := replaceKey(directory, name, authority, template); err != nil {
			return err
		}
	}
	return nil
}
