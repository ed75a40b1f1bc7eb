package abr
import "vaselka/player/x"
var xSM,xSN=x.F("SM",.2),x.F("SN",0)
var xSR,xST=x.F("SR",1),x.F("ST",0)
var xDbg,xGL,xHE,xCD,xRT,xLL,xDL,xML,xMW,xMX,xCT,xPT=x.F("ADBG",0),x.F("GL",.7),x.F("HE",3),x.F("CD",0),x.F("RT",2),x.F("LL",0),x.F("DL",.4),x.F("ML",.33),x.F("MW",0),x.F("MX",1),x.F("CT",4),x.F("PT",.7)
var xSG,xSO,xSE,xPL,xRK,xOW,xMH=x.F("SG",2),x.F("SO",.03),x.F("SE",.7),x.F("PL",0),x.F("RK",0),x.F("OW",1),x.F("MH",2)
var xH,xHR,xPG=x.F("H",4),x.F("HR",3),x.F("PG",0)
var xQD,xQM,xQK=x.F("QD",.97),x.F("QM",1.2),x.F("QK",0)
