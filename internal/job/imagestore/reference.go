package imagestore

import (
	"regexp"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/rpc"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+-]{0,127}$`)

// reference is a parsed [OWNER/]NAME[@DIGEST].
type reference struct{ owner, name, digest string }

func parseReference(text string) (parsed reference, err error) {
	if strings.Contains(text, "://") || strings.Count(text, "/") > 1 {
		return parsed, rpc.Errorf(rpc.Invalid,
			"image %.200q is not [OWNER/]NAME[@sha256:DIGEST]; first store it with 'mobula image add NAME SOURCE'", text)
	}
	// A user's name may contain @.
	owner, versionedName, hasOwner := strings.Cut(text, "/")
	if !hasOwner {
		owner, versionedName = "", text
	}
	name, digest, hasDigest := strings.Cut(versionedName, "@")
	switch {
	case hasOwner && owner == "":
		return parsed, rpc.Errorf(rpc.Invalid, "image %.200q has an empty owner", text)
	case !namePattern.MatchString(name):
		return parsed, rpc.Errorf(rpc.Invalid,
			`image name %.200q must be 1 to 128 letters, digits or characters of "._:+-", and start with a letter or digit`, name)
	case name == api.HostImage:
		return parsed, rpc.Errorf(rpc.Invalid, "the image name %s is reserved for the nodes' own programs", name)
	case hasDigest && !imagefile.IsDigest(digest):
		return parsed, rpc.Errorf(rpc.Invalid, "digest %.200q is not sha256: and 64 lower-case hexadecimal digits", digest)
	}
	return reference{owner, name, digest}, nil
}

// parseOwnVersion validates a name and a digest that a user adds.
func parseOwnVersion(name, digest string) (reference, error) {
	if strings.ContainsAny(name, "/@") {
		return reference{}, rpc.Errorf(rpc.Invalid, "the name %.200q of a new image must have no owner or digest", name)
	}
	return parseReference(name + "@" + digest)
}

// formatName omits the owner if that is viewer.
func (r reference) formatName(viewer string) string {
	if r.owner == "" || r.owner == viewer {
		return r.name
	}
	return r.owner + "/" + r.name
}

func (r reference) format(viewer string) string {
	return strings.TrimSuffix(r.formatName(viewer)+"@"+r.digest, "@")
}

func (r reference) String() string { return r.format("") }

// getKeyPrefix covers all objects of the name, and is the prefix of its grants.
func (r reference) getKeyPrefix() string { return r.name + "/" }

func (r reference) getPointerKey() string { return r.getKeyPrefix() + pointerName }

func (r reference) getContentKey() string { return r.getKeyPrefix() + r.digest }

// FormatReference returns the text that selects image. An image that is nil or has no digest is the host.
func FormatReference(image *clusterpb.Image) string {
	if image.GetDigest() == "" {
		return api.HostImage
	}
	return image.Name + "@" + image.Digest
}
