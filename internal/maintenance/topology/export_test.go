package topology

import (
	"context"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/consensus"
)

// PromoteSurvivors is a forced removal that is interrupted after its promotions.
func (a *Administrator) PromoteSurvivors(ctx context.Context, request *api.ChangeRequest, groups []consensus.GroupID, survivingSite string) error {
	return a.promoteSurvivors(ctx, request, ReadView(ctx, a.member, a.member.GetMap(), nil), groups, survivingSite)
}
