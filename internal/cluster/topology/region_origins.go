package topology

import "slices"

// ListRegionOrigins is SelectRegionOrigins for the origins of directory.
func ListRegionOrigins(directory Directory, region string) []Node {
	return SelectRegionOrigins(directory.ListNodes(RoleOrigin), region)
}

// SelectRegionOrigins returns the origins of region that are not draining, or nil unless they are on two machines and can thus store a broadcast.
func SelectRegionOrigins(origins []Node, region string) []Node {
	origins = slices.DeleteFunc(slices.Clone(origins), func(node Node) bool { return node.Region != region || node.IsDraining })
	if !slices.ContainsFunc(origins, func(node Node) bool { return node.Machine != origins[0].Machine }) {
		return nil
	}
	return origins
}
