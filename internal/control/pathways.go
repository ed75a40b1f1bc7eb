package control

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

func (a *API) listPathways(request *http.Request, _ noBody) (admin.PathwayList, error) {
	_ = waitUntilConfirmed(request.Context(), a.Pathways.Table) // Without etcd, the cache has what routers use.
	return a.describePathways(a.Pathways.GetCachedWeights()), nil
}

func (a *API) updatePathways(request *http.Request, patch admin.PathwayPatch) (admin.PathwayList, error) {
	if len(patch.Weights) == 0 {
		return admin.PathwayList{}, newError(http.StatusBadRequest, "weights is empty, expected a weight for at least one pathway")
	}
	routerCounts := a.countRoutersByPathway()
	entry, err := a.Pathways.UpdateWeights(request.Context(), func(weights metadata.PathwayWeights) error {
		for name, weight := range patch.Weights {
			_, isOffered := routerCounts[name]
			if _, isSet := weights[name]; !isSet && !isOffered {
				return newError(http.StatusBadRequest, "no router has the pathway %.80q, expected one of %q", name, slices.Sorted(maps.Keys(routerCounts)))
			}
			if delete(weights, name); weight != admin.DefaultWeight {
				weights[name] = weight
			}
		}
		if err := weights.Validate(); err != nil {
			return newError(http.StatusBadRequest, "%v", err)
		}
		return nil
	})
	return a.describePathways(entry.Value), err
}

// restorePathwayWeights leaves the weights that the cluster has.
func (a *API) restorePathwayWeights(ctx context.Context, restored metadata.PathwayWeights) error {
	if len(restored) == 0 {
		return nil
	}
	_, err := a.Pathways.UpdateWeights(ctx, func(weights metadata.PathwayWeights) error {
		for name, weight := range restored {
			if _, isSet := weights[name]; !isSet {
				weights[name] = weight
			}
		}
		return nil
	})
	return err
}

func (a *API) countRoutersByPathway() map[string]int {
	routers := a.Directory.ListNodes(topology.RoleRouter)
	counts := map[string]int{metadata.EdgesPathway: len(routers)}
	for _, router := range routers {
		for name := range strings.FieldsSeq(router.CDNNames) {
			counts[name]++
		}
	}
	return counts
}

func (a *API) describePathways(weights metadata.PathwayWeights) (list admin.PathwayList) {
	routerCounts := a.countRoutersByPathway()
	names := slices.AppendSeq(slices.Collect(maps.Keys(routerCounts)), maps.Keys(weights))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		list.Pathways = append(list.Pathways, admin.Pathway{Name: name, Weight: weights.GetWeight(name), RouterCount: routerCounts[name]})
	}
	return list
}
