package encoder

import "time"

// A picture is a grid of lit and unlit cells. A cell is a square of whole macroblocks, so each macroblock is flat
// and needs at most one coefficient.
const (
	cellColumnCount = 20
	cellRowCount    = 11
)

// picture holds one bit mask per row of cells; bit 0 is the leftmost cell. Row 0 and column 0 are never lit, which
// lets every lit macroblock be predicted from its left neighbour.
type picture [cellRowCount]uint32

const (
	glyphWidth  = 3
	glyphHeight = 5
	textRow     = 2
	barRow      = textRow + glyphHeight + 1
	barColumn   = 5
)

// glyph has one octal digit per row, top row first; the high bit of a digit is the left cell.
type glyph uint16

var (
	digitGlyphs = [10]glyph{0o75557, 0o26227, 0o71747, 0o71717, 0o55711, 0o74717, 0o74757, 0o71111, 0o75757, 0o75717}
	dealGlyphs  = [4]glyph{0o65556, 0o74647, 0o25755, 0o44447}
)

const colonGlyph glyph = 0o02020

// drawPicture shows the minutes and seconds of the capture time in UTC, or "DEAL", above a bar that grows every
// 100 ms.
func (s *Session) drawPicture(index int) picture {
	var result picture
	captureTime := s.CaptureTime(index).UTC()
	result[barRow] = (1<<(1+captureTime.Nanosecond()/int(100*time.Millisecond)) - 1) << barColumn
	if s.isShowingDeal(index) {
		for position, letter := range dealGlyphs {
			result.drawGlyph(letter, 3+position*(glyphWidth+1))
		}
		return result
	}
	_, minute, second := captureTime.Clock()
	result.drawGlyph(digitGlyphs[minute/10], 1)
	result.drawGlyph(digitGlyphs[minute%10], 5)
	result.drawGlyph(colonGlyph, 8)
	result.drawGlyph(digitGlyphs[second/10], 11)
	result.drawGlyph(digitGlyphs[second%10], 15)
	return result
}

func (p *picture) drawGlyph(shape glyph, column int) {
	for row := range glyphHeight {
		cells := uint32(shape >> (glyphWidth * (glyphHeight - 1 - row)))
		mirrored := cells&1<<2 | cells&2 | cells>>2&1
		p[textRow+row] |= mirrored << column
	}
}

// row returns the cells of a row, which are unlit below the grid.
func (p *picture) row(row int) uint32 {
	if row >= cellRowCount {
		return 0
	}
	return p[row]
}

// getLumaStep returns the luma of a cell minus the luma of its left neighbour.
func getLumaStep(cells uint32, column int) int {
	return (int(cells>>column&1) - int(cells>>(column-1)&1)) * (litLuma - backgroundLuma)
}
