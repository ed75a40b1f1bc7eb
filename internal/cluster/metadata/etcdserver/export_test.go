package etcdserver

var StartEpoch = startEpoch
