package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/invocation"
)

// mapPathPrefixes start the paths whose writes are commands of the control group. The others need no fence or cannot have
// one: a submission has a token, a job's or shell's ID is never reused, and a site's removal must work without a quorum.
var mapPathPrefixes = []string{
	"admin/users", "admin/groups", "admin/quotas", "admin/nodes/", "admin/buckets/", "keys", "grants",
	"admin/settings/", "admin/maintenance", "images/shares",
}

func (r *route) changesMap() bool {
	return r.method != http.MethodGet && slices.ContainsFunc(mapPathPrefixes, func(prefix string) bool { return strings.HasPrefix(r.path, prefix) })
}

// beginAttempt puts the call's attempt in its context, and voids the earlier attempts of its invocation.
func (h *handler) beginAttempt(c *call) error {
	attempt := new(invocation.Attempt)
	c.Request = c.WithContext(attempt.Begin(c.Request, time.Now(), c.user.Name, c.Method, c.URL.Path, c.URL.RawQuery))
	// The removal of a node scans its copies first.
	if err := attempt.Prolong(); err != nil {
		return err
	}
	return h.objects.FenceControlAttempts(c.Context())
}

// confirmRefusal replaces a refusal with success if another attempt has made the change, such as the deletion of the user that is now absent.
func (h *handler) confirmRefusal(c *call, r *route, refusal error) error {
	if status, _ := classifyError(refusal); !r.changesMap() || !invocation.IsRefusal(status) {
		return refusal
	}
	if isApplied, err := h.objects.ConfirmEarlierChange(c.Context()); !isApplied || err != nil || r.replyType != nil {
		return cmp.Or(err, refusal)
	}
	c.response.WriteHeader(http.StatusNoContent)
	return nil
}
