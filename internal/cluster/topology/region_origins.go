package topology

import "slices"

// ListRegionOrigins returns the origins of region that are not draining, or nil unless they are on two machines and can thus store a broadcast.
func ListRegionOrigins(directory Directory, region string) []Node {
	origins := slices.DeleteFunc(slices.Clone(directory.ListNodes(RoleOrigin)), func(node Node) bool { return node.Region != region || node.IsDraining })
	if !slices.ContainsFunc(origins, func(node Node) bool { return node.Machine != origins[0].Machine }) {
		return nil
	}
	return origins
}
