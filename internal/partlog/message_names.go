package partlog

var messageTypeNames = [...]string{
	TypePing:               "ping",
	TypePong:               "pong",
	TypeAppend:             "append",
	TypeProbe:              "probe",
	TypeLossProbe:          "loss_probe",
	TypeAcknowledge:        "acknowledge",
	TypeQuery:              "query",
	TypeQueryReply:         "query_reply",
	TypeWitnessQuery:       "witness_query",
	TypeWitnessReply:       "witness_reply",
	TypeHandover:           "handover",
	TypeLocate:             "locate",
	TypeLocateReply:        "locate_reply",
	TypeSeal:               "seal",
	TypeReport:             "report",
	TypeCopy:               "copy",
	TypeCopyReply:          "copy_reply",
	TypeList:               "list",
	TypeListReply:          "list_reply",
	TypeFetchTail:          "fetch_tail",
	TypeFetchTailReply:     "fetch_tail_reply",
	TypeFetch:              "fetch",
	TypeFetchReply:         "fetch_reply",
	TypeReferral:           "referral",
	TypeLeaseRequest:       "lease_request",
	TypeLeaseGrant:         "lease_grant",
	TypeLeaseRevocation:    "lease_revocation",
	TypeLeaseRevoked:       "lease_revoked",
	TypePlaylistQuery:      "playlist_query",
	TypePlaylistReply:      "playlist_reply",
	TypeRegionLeaseRequest: "region_lease_request",
	TypeRegionLeaseGrant:   "region_lease_grant",
	TypeFenceRequest:       "fence_request",
	TypeFenceReply:         "fence_reply",
}

// String returns the name of t in metrics.
func (t MessageType) String() string {
	if int(t) >= len(messageTypeNames) || messageTypeNames[t] == "" {
		return "unknown"
	}
	return messageTypeNames[t]
}
