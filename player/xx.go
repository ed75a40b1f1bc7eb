package player
import ("vaselka/player/x";"time";"fmt")
var xBackupDelay=time.Duration(x.F("BD",250)*1e6)
var xLow,xSpeed=x.F("LOW",0),x.F("SP",3)
var xFB,xND,xWA,xWB,xWC,xWM,xWI,xWG,xWD=x.F("FB",2),x.F("ND",1),x.F("WA",1),x.F("WB",1.3),x.F("WC",0),x.F("WM",1.5),x.F("WI",2),x.F("WG",.5),x.F("WD",0)
var xDbg=x.F("DBG",0)
func (s *session) dbg(f string, a ...any) { if xDbg>0 { fmt.Printf("%.2f "+f+"\n", append([]any{s.now.Seconds()},a...)...) } }
var xOG,xOF,xPC,xPD,xPW,xEX,xEM=x.F("OG",0),x.F("OF",0),x.F("PC",3),x.F("PD",0),x.F("PW",4),x.F("EX",0),x.F("EM",0)
var xCK=x.F("CK",1)
func xRead(r ParameterReader) ParameterReader { return func(n string, v, a, b float64) float64 { return r(n, x.F("P"+n, v), a, b) } }
var xAC,xKP,xAI,xLA,xSU,xAR=x.F("AC",1e9),x.F("KP",0),x.F("AI",1),x.F("LA",0),x.F("SU",0),x.F("AR",0)
