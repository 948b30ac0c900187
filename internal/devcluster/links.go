package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/link"
)

const linkProcessName = "link"

// Partition replaces the cut links. "east:west" cuts both directions, and "east>west" only what east sends.
// An end may be a node, which then stands for the connections that the other end opens to it.
func (c *Cluster) Partition(ctx context.Context, links ...string) error {
	cuts := []link.Direction{}
	for _, name := range links {
		directions := link.ParseDirections(name)
		from, to := directions[0].From, directions[0].To
		if _, _, err := c.selectNodes([]string{from, to}); err != nil || from == to || !slices.Contains(sites, from) && !slices.Contains(sites, to) {
			return fmt.Errorf("link is %q, expected SITE:SITE or SITE>SITE with two of %s, or a node in place of one", name, strings.Join(sites, ", "))
		}
		cuts = append(cuts, directions...)
	}
	return c.setLinkConditions(ctx, cuts, 0)
}

// LimitBandwidth replaces the cuts with a limit on each direction between two sites, until Heal.
func (c *Cluster) LimitBandwidth(ctx context.Context, bytesPerSecond int) error {
	return c.setLinkConditions(ctx, nil, bytesPerSecond)
}

func (c *Cluster) setLinkConditions(ctx context.Context, cuts []link.Direction, bytesPerSecond int) error {
	body, err := json.Marshal(cuts)
	if err != nil {
		return err
	}
	if _, err := sendRequest(ctx, nil, http.MethodPut, fmt.Sprintf("http://%s?bandwidth=%d", c.layout.LinkControl, bytesPerSecond), body); err != nil {
		return fmt.Errorf("the link emulator is not running; start it with 'mobula dev up': %w", err)
	}
	return nil
}

// Heal restores all links.
func (c *Cluster) Heal(ctx context.Context) error { return c.Partition(ctx) }

// ServeLinks is the link emulator's process. Nodes reach other sites through its
// SOCKS5 listeners. Each control request replaces the cuts and the bandwidth, and reloads the layout.
func (c *Cluster) ServeLinks(ctx context.Context) error {
	var emulator link.Emulator
	var current atomic.Pointer[layout]
	applyLayout := func(l *layout) {
		current.Store(l)
		emulator.SetRoundTrip(l.RoundTrip)
	}
	applyLayout(c.layout)
	findNode := func(address string) (link.Endpoint, bool) {
		for _, node := range current.Load().Nodes {
			if node.Address == address {
				return link.Endpoint{Node: node.Name, Site: node.Site}, true
			}
		}
		return link.Endpoint{}, false
	}

	failures := make(chan error, len(sites)+1)
	for site, address := range c.layout.Proxies {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
		go func() { failures <- emulator.ServeSOCKS(ctx, listener, link.Endpoint{Site: site}, findNode) }()
	}
	control := &http.Server{Addr: c.layout.LinkControl, ReadHeaderTimeout: time.Minute}
	control.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var cuts []link.Direction
		l, err := readLayout(c.directory)
		if err == nil {
			err = json.NewDecoder(request.Body).Decode(&cuts)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		applyLayout(l)
		emulator.SetCuts(cuts...)
		bytesPerSecond, _ := strconv.Atoi(request.URL.Query().Get("bandwidth")) // An earlier release sends none.
		emulator.SetBandwidth(bytesPerSecond)
	})
	defer control.Close()
	go func() { failures <- control.ListenAndServe() }()
	select {
	case err := <-failures:
		return err
	case <-ctx.Done():
		return nil
	}
}
