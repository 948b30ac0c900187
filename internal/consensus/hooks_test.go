package consensus

// StopGroup hands over leadership and stops the replica, if it is running. Its data stays.
func (h *Host) StopGroup(id GroupID) error {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	return h.stopGroup(id)
}

// CompareState starts a comparison of the replicas' state if this replica is the leader.
// The outcome appears in each replica's Status.
func (g *Group) CompareState() {
	g.post(func(r *replica) {
		if r.isLeader() {
			r.proposeStateHash()
		}
	})
}
