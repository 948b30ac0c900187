package api

import (
	"cmp"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/object"
)

func (h *handler) createUser(c *call, request *api.User) (*api.UserCredentials, error) {
	ctx, cancel := object.WithStepTimeout(c.Context())
	defer cancel()
	user, key, err := h.objects.Member.CreateUser(ctx, request.Name, request.Administrator)
	if err != nil {
		return nil, err
	}
	return &api.UserCredentials{Name: user.Name, AccessKey: key.Id, SecretKey: key.Secret}, nil
}

func (h *handler) listUsers(c *call) (*api.UserList, error) {
	clusterMap, err := h.objects.RefreshMap(c.Context())
	if err != nil {
		return nil, err
	}
	list := &api.UserList{}
	for _, user := range clusterMap.ListUsers() {
		list.Users = append(list.Users, api.User{Name: user.Name, Administrator: user.Administrator})
	}
	slices.SortFunc(list.Users, func(a, b api.User) int { return cmp.Compare(a.Name, b.Name) })
	return list, nil
}
