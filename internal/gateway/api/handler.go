// Package api serves the JSON API under /_mobula/v1/, which api/openapi.yaml describes.
//
// A request's body is read to its end, and so verified against its signature, before it has any
// effect. A streamed reply ends with an explicit marker, so that a client can detect truncation.
package api

import (
	"encoding/json"
	"log/slog"
	"math"
	"net/http"
	"path"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

type access int

const (
	accessUser access = iota
	accessAdministrator
)

type handler struct {
	authenticator *auth.Authenticator
	objects       *object.Service
	jobs          *service.Service
	images        *imagestore.Store
	administrator *topology.Administrator
	recovery      *recovery.Service
	admission     *admission.Controller
	logger        *slog.Logger
}

// call is one authenticated request.
type call struct {
	*http.Request
	response http.ResponseWriter
	user     *clusterpb.User
	// accessKeyID has signed the call.
	accessKeyID string
	ticket      admission.Ticket
	deadline    object.RequestDeadline
	// change is nil unless the call is audited.
	change *monitor.Change
}

// operation serves a route. The types of its bodies are nil where there is no JSON body.
type operation struct {
	requestType, replyType reflect.Type
	// serve returns an error only if it has not begun the reply.
	serve func(*call) error
}

type route struct {
	method, path string
	access       access
	operation
}

// shortPathPrefixes start the paths of the calls that take a few steps. The others have timeouts of their own.
var shortPathPrefixes = []string{"stat", "user-bucket", "keys", "grants", "groups", "usage", "admin/users", "admin/groups", "admin/quotas", "admin/buckets/"}

func (c *call) beginDeadline(routePath string) {
	c.Request = c.WithContext(c.deadline.Begin(c.Context()))
	if !slices.ContainsFunc(shortPathPrefixes, func(prefix string) bool { return strings.HasPrefix(routePath, prefix) }) {
		object.ClearRequestDeadline(c.Context())
	}
}

func (h *handler) listRoutes() []route {
	return slices.Concat(h.listAccessRoutes(), h.listBackupRoutes(), h.listImageRoutes(), h.listSettingRoutes(), []route{
		{"GET", "stat", accessUser, withReply(h.statObject)},
		{"POST", "stat/confirmed", accessUser, withBody(maxConfirmationBytes, h.listConfirmedObjects)},
		{"PUT", "user-bucket", accessUser, withReply(h.ensureUserBucket)},
		{"POST", "dry-run", accessUser, withBody(maxSpecBytes, h.dryRunJob)},
		{"POST", "jobs", accessUser, withBody(maxSpecBytes, h.submitJob)},
		{"GET", "jobs", accessUser, withReply(h.listJobs)},
		{"GET", "jobs/{id}", accessUser, withReply(h.getJobStatus)},
		{"DELETE", "jobs/{id}", accessUser, withoutReply(h.removeJob)},
		{"POST", "jobs/{id}/cancel", accessUser, withoutReply(h.cancelJob)},
		{"POST", "jobs/{id}/retry", accessUser, withBody(maxBodyBytes, h.retryJob)},
		{"GET", "jobs/{id}/results", accessUser, operation{replyType: reflect.TypeFor[api.ResultLine](), serve: h.streamResults}},
		{"GET", "jobs/{id}/logs", accessUser, withReply(h.getJobLogs)},
		{"GET", "jobs/{id}/logs/{log_id}", accessUser, withReply(h.getFailureLog)},
		{"GET", "jobs/{id}/outputs", accessUser, operation{serve: h.streamOutputs}},
		{"GET", "admin/fsck", accessAdministrator, operation{replyType: reflect.TypeFor[api.FsckLine](), serve: h.streamFsck}},
		{"POST", "admin/gc", accessAdministrator, withReply(h.collectGarbage)},
		{"GET", "usage/buckets", accessUser, withReply(h.listBucketUsages)},
		{"GET", "admin/cpu", accessAdministrator, withReply(h.listCPUUsages)},
		{"GET", "admin/audit", accessAdministrator, withReply(h.findAuditRecords)},
		{"GET", "admin/counters", accessAdministrator, withReply(h.getCounters)},
		{"GET", "admin/traffic", accessAdministrator, withReply(h.getTraffic)},
		{"POST", "admin/nodes/{name}/drain", accessAdministrator, h.withChange((*topology.Administrator).DrainNode)},
		{"POST", "admin/nodes/{name}/undrain", accessAdministrator, h.withChange((*topology.Administrator).UndrainNode)},
		{"POST", "admin/nodes/{name}/cordon", accessAdministrator, h.withChange((*topology.Administrator).CordonNode)},
		{"POST", "admin/nodes/{name}/uncordon", accessAdministrator, h.withChange((*topology.Administrator).UncordonNode)},
		{"POST", "admin/nodes/{name}/remove", accessAdministrator, h.withChange((*topology.Administrator).RemoveNode)},
		{"GET", "admin/upgrade", accessAdministrator, withReply(h.getUpgradeStatus)},
		{"POST", "admin/upgrade/finalize", accessAdministrator, withBody(maxBodyBytes, h.finalizeUpgrade)},
		{"POST", "admin/ok-to-stop", accessAdministrator, withBody(maxBodyBytes, h.checkStop)},
		{"POST", "admin/maintenance", accessAdministrator, withBody(maxBodyBytes, h.setMaintenance)},
		{"POST", "admin/sites/{name}/remove", accessAdministrator, h.withChange((*topology.Administrator).RemoveSite)},
		{"POST", "admin/sites/{name}/add", accessAdministrator, h.withChange((*topology.Administrator).AddSite)},
		{"PUT", "admin/buckets/{name}/settings", accessAdministrator, withBody(maxBodyBytes, h.setBucketSettings)},
		{"POST", "shells", accessUser, withBody(maxShellBodyBytes, h.openShell)},
		{"GET", "shells/{id}/output", accessUser, withReply(h.readShell)},
		{"POST", "shells/{id}/input", accessUser, withBody(maxShellBodyBytes, h.writeShell)},
		{"DELETE", "shells/{id}", accessUser, withoutReply(h.closeShell)},
		{"GET", "admin/status", accessAdministrator, withReply(h.getClusterStatus)},
		{"POST", "admin/users", accessAdministrator, withBody(maxBodyBytes, h.createUser)},
		{"GET", "admin/users", accessAdministrator, withReply(h.listUsers)},
	})
}

// NewHandler returns the handler of every path under /_mobula/.
func NewHandler(authenticator *auth.Authenticator, objects *object.Service, jobs *service.Service, limits *admission.Controller, logger *slog.Logger) http.Handler {
	h := &handler{authenticator: authenticator, objects: objects, jobs: jobs, administrator: topology.NewAdministrator(objects), admission: limits, logger: logger}
	h.recovery = recovery.NewService(objects, h.administrator)
	h.images = imagestore.New(objects, logger)
	mux := http.NewServeMux()
	for _, route := range h.listRoutes() {
		name := route.method + " " + route.path
		mux.HandleFunc(route.method+" "+api.PathPrefix+route.path, func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set("X-Content-Type-Options", "nosniff")
			c := &call{Request: request, response: response, ticket: h.admission.NewTicket(response)}
			defer c.ticket.Release()
			c.beginDeadline(route.path)
			err := h.authorize(c, &route)
			monitored := monitor.GetRequest(response)
			response.Header().Set(monitor.RequestIDHeader, monitored.ID)
			monitored.Operation, monitored.User = name, c.user.GetName()
			if err == nil && route.isAudited() {
				c.auditCall()
			}
			if err == nil && route.changesMap() {
				err = h.beginAttempt(c)
			}
			if err == nil {
				err = route.serve(c)
			}
			if err != nil {
				err = h.confirmRefusal(c, &route, err)
			}
			if err != nil {
				h.writeError(c, err)
			}
		})
	}
	rejectPath := func(response http.ResponseWriter, request *http.Request) {
		h.writeError(&call{Request: request, response: response},
			rpc.Errorf(rpc.Absent, "the API has no operation %s %q", request.Method, request.URL.EscapedPath()))
	}
	mux.HandleFunc("/", rejectPath)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		// The mux would redirect a dot segment to another operation, and a signature does not tell an encoded slash from a slash.
		if decoded := request.URL.Path; decoded != path.Clean(decoded) || strings.Count(decoded, "/") != strings.Count(request.URL.EscapedPath(), "/") {
			rejectPath(response, request)
			return
		}
		// A semicolon is data, as in the signature. URL.Query would drop its whole parameter.
		request.URL.RawQuery = strings.ReplaceAll(request.URL.RawQuery, ";", "%3B")
		mux.ServeHTTP(response, request)
	})
}

func (h *handler) authorize(c *call, r *route) (err error) {
	if err := h.requireRecentMap(c); err != nil {
		return err
	}
	if c.user, err = h.chooseAuthenticator(c).Authenticate(c.Request); err != nil {
		return err
	}
	c.ticket.UserID, c.accessKeyID = c.user.Id, c.Body.(*auth.Payload).Signer.AccessKeyID
	if c.user.HasReadOnlyKey && r.method != http.MethodGet {
		return rpc.Errorf(rpc.Denied, "the access key is read-only, and %s %s needs one that can make changes", r.method, r.path)
	}
	if r.access == accessAdministrator && !c.user.Administrator {
		return rpc.Errorf(rpc.Denied, "user %q is not an administrator", c.user.Name)
	}
	return h.requireRecoveryKey(c)
}

func withoutReply(serve func(*call) error) operation {
	return operation{serve: func(c *call) error {
		if err := serve(c); err != nil {
			return err
		}
		c.response.WriteHeader(http.StatusNoContent)
		return nil
	}}
}

func withReply[Reply any](serve func(*call) (*Reply, error)) operation {
	return operation{replyType: reflect.TypeFor[Reply](), serve: func(c *call) error {
		reply, err := serve(c)
		if err != nil {
			return err
		}
		writeJSON(c.response, http.StatusOK, reply)
		return nil
	}}
}

func withBody[Body, Reply any](maxBytes int64, serve func(*call, *Body) (*Reply, error)) operation {
	result := withReply(func(c *call) (*Reply, error) {
		body := new(Body)
		if err := c.decodeBody(maxBytes, body); err != nil {
			return nil, err
		}
		if maxBytes == maxBodyBytes {
			c.auditBody(body)
		}
		return serve(c, body)
	})
	result.requestType = reflect.TypeFor[Body]()
	return result
}

func writeJSON(response http.ResponseWriter, status int, value any) {
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(value) // An error means that the client is gone.
}

// parseInteger returns a query parameter in [0, limit], or 0 if it is absent.
func (c *call) parseInteger(name string, limit int64) (int64, error) {
	text := c.URL.Query().Get(name)
	if text == "" {
		return 0, nil
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < 0 || value > limit {
		return 0, rpc.Errorf(rpc.Invalid, "parameter %s is %q; expected an integer from 0 to %d", name, text, limit)
	}
	return value, nil
}

func (c *call) parseOffset(name string) (int64, error) { return c.parseInteger(name, math.MaxInt64) }

// parseBoolean returns a query parameter, or false if it is absent.
func (c *call) parseBoolean(name string) (bool, error) {
	switch text := c.URL.Query().Get(name); text {
	case "", "false":
		return false, nil
	case "true":
		return true, nil
	default:
		return false, rpc.Errorf(rpc.Invalid, "parameter %s is %q; expected true or false", name, text)
	}
}
