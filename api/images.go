package api

import "time"

// HostImage is the reference of the nodes' own programs and tool directories.
const HostImage = "host"

// Image is one version of a name.
type Image struct {
	// Reference selects this version for the caller: NAME@DIGEST or OWNER/NAME@DIGEST.
	Reference string `json:"reference"`
	Name      string `json:"name"`
	Owner     string `json:"owner"`
	// Digest is "sha256:" and 64 digits.
	Digest string `json:"digest"`
	// IsCurrent means that the name alone selects this version. IsDefault marks the cluster's default image.
	IsCurrent bool `json:"is_current"`
	IsDefault bool `json:"is_default"`
	// Size is the stored bytes, which count against the owner's quota.
	Size    int64     `json:"size"`
	AddedAt time.Time `json:"added_at,omitzero"`
	// Users and Groups are those with whom the name is shared. Only its owner and administrators receive them.
	Users  []string `json:"users,omitempty"`
	Groups []string `json:"groups,omitempty"`
}

// ImageList holds images by owner and name, and the versions of one name from the newest.
type ImageList struct {
	Images []Image `json:"images"`
}

// ImageVersion is what a reference selects now. For the host, Reference is HostImage and Digest is empty.
type ImageVersion struct {
	Reference string `json:"reference"`
	Digest    string `json:"digest,omitempty"`
}

// ImageName asks that one of the caller's names selects a version whose content has been stored under that name.
type ImageName struct {
	Name   string `json:"name"`
	Digest string `json:"digest"`
}

// ImageShare lets exactly one of User and Group run every version of a name.
type ImageShare struct {
	// Name is NAME, or OWNER/NAME for an administrator.
	Name  string `json:"name"`
	User  string `json:"user,omitempty"`
	Group string `json:"group,omitempty"`
}
