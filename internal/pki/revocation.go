package pki

// Each key of a storage node has a generation, in a URI of its certificate. The URIs in ca.crt give the lowest
// generation that nodes accept: of the shared key, and with a node's name as their fragment, of that node's own
// key. The default is 0.

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strconv"
)

const generationScheme = "mobula-node-generation"

func matchGenerationURI(node string) func(*url.URL) bool {
	return func(uri *url.URL) bool { return uri.Scheme == generationScheme && uri.Fragment == node }
}

// getGeneration takes a node's name only with the CA's certificate, and otherwise "".
func getGeneration(certificate *x509.Certificate, node string) (generation uint64) {
	if index := slices.IndexFunc(certificate.URIs, matchGenerationURI(node)); index >= 0 {
		generation, _ = strconv.ParseUint(certificate.URIs[index].Opaque, 10, 64) // Only setGeneration writes it.
	}
	return generation
}

func setGeneration(template *x509.Certificate, node string, generation uint64) {
	uri := &url.URL{Scheme: generationScheme, Opaque: strconv.FormatUint(generation, 10), Fragment: node}
	template.URIs = append(slices.DeleteFunc(slices.Clone(template.URIs), matchGenerationURI(node)), uri)
}

// replaceKey issues a certificate for a new key.
func replaceKey(directory string, name Name, authority *tls.Certificate, template *x509.Certificate) error {
	if err := os.Remove(name.GetKeyPath(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return issueCertificate(directory, name, authority, template)
}

func explainAbsentSharedKey(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; only a cluster that version 4 or an earlier one has created has a shared key", err)
	}
	return err
}

// RotateNodeKey replaces node.key and node.crt with the next generation. Earlier ones stay valid until RevokeNodeKeys.
func RotateNodeKey(directory string) error {
	authority, err := Authority.loadPair(directory)
	if err != nil {
		return err
	}
	previous, err := readCertificate(Node.GetCertificatePath(directory))
	if err != nil {
		return explainAbsentSharedKey(err)
	}
	template := newNodeTemplate()
	setGeneration(template, "", max(getGeneration(previous, ""), getGeneration(authority.Leaf, ""))+1)
	return replaceKey(directory, Node, authority, template)
}

// RevokeNodeKeys rewrites ca.crt so that it refuses the keys that have been issued to nodes.
// Without nodes, it refuses every generation of the shared key before that of node.crt.
func RevokeNodeKeys(directory string, nodes []string) error {
	if err := validateNodeNames(nodes); err != nil {
		return err
	}
	authority, err := Authority.loadPair(directory)
	if err != nil {
		return err
	}
	template := *authority.Leaf
	template.SerialNumber = nil // CreateCertificate draws a new one.
	for _, node := range nodes {
		// A mistyped name would revoke nothing.
		if _, err := os.Stat(GetOwnName(node).GetCertificatePath(directory)); err != nil {
			return fmt.Errorf("node %q has no certificate in %s; if it was deleted, run 'mobula admin cert issue-node' first: %w",
				node, directory, err)
		}
		setGeneration(&template, node, getGeneration(authority.Leaf, node)+1)
	}
	if len(nodes) == 0 {
		current, err := Node.loadPair(directory)
		if err != nil {
			return explainAbsentSharedKey(err)
		}
		generation := getGeneration(current.Leaf, "")
		if generation < max(getGeneration(authority.Leaf, ""), 1) {
			return fmt.Errorf("node.key in %s has not been replaced; run 'mobula admin cert rotate-node' first", directory)
		}
		setGeneration(&template, "", generation)
	}
	return writeCertificate(directory, Authority, authority, &template, template.PublicKey)
}

// newRevocationCheck returns a tls.Config.VerifyConnection.
func newRevocationCheck(authority *x509.Certificate) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error { return checkRevocation(state.PeerCertificates[0], authority) }
}

func checkRevocation(certificate, authority *x509.Certificate) error {
	node := GetNodeName(certificate)
	if actual, minimum := getGeneration(certificate, ""), getGeneration(authority, node); actual < minimum &&
		!IsControlPlane(certificate) {
		name := Node
		if node != "" {
			name = GetOwnName(node)
		}
		return fmt.Errorf("%s.key of generation %d is revoked; ca.crt requires generation %d or later", name, actual, minimum)
	}
	return nil
}

// checkIssued leaves the validity period to the peers, so that a node with a wrong clock reports that cause.
func checkIssued(certificate, authority *x509.Certificate) error {
	if err := certificate.CheckSignatureFrom(authority); err != nil {
		return fmt.Errorf("it was not issued by ca.crt: %w", err)
	}
	return checkRevocation(certificate, authority)
}
