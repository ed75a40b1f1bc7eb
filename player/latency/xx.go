package latency
import "vaselka/player/x"
var xSL=x.F("SL",.7)
