package edge

import "vaselka/internal/delivery/frontend"

var shedRungResponse = frontend.NewRetryLater(frontend.ReasonRungShed, "this edge's link to the writer cannot carry the rung now: use a lower one")

// isShed reports whether the edge could not deliver the new parts of a rung, and so must not list them.
func (s *snapshot) isShed(rung string) bool {
	if s.ShedRungs == 0 || len(s.Window) == 0 {
		return false
	}
	index := s.Window.Last().Ladder.FindRung(rung)
	return index >= 0 && s.ShedRungs.Contains(index)
}
