package hls

// SteeringName is the name of a channel's content steering manifest.
const SteeringName = "steering.json"

// SteeringManifest tells a player which pathways to use. It is sent as JSON.
type SteeringManifest struct {
	Version         int            `json:"VERSION"`
	TTLSeconds      int            `json:"TTL"`
	ReloadURI       string         `json:"RELOAD-URI"`
	PathwayPriority []string       `json:"PATHWAY-PRIORITY"`
	PathwayClones   []PathwayClone `json:"PATHWAY-CLONES,omitempty"`
}

// PathwayClone defines a pathway that the multivariant playlist does not list.
type PathwayClone struct {
	ID             string `json:"ID"`
	BaseID         string `json:"BASE-ID"`
	URIReplacement struct {
		// Host and the empty Parameters serve players that ignore VariantURIs.
		Host       string   `json:"HOST"`
		Parameters struct{} `json:"PARAMS"`
		// VariantURIs is keyed by rung name. Unlike HOST, it can change the port.
		VariantURIs   map[string]string `json:"PER-VARIANT-URIS"`
		RenditionURIs map[string]string `json:"PER-RENDITION-URIS,omitempty"`
	} `json:"URI-REPLACEMENT"`
}
