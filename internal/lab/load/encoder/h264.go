package encoder

import "vaselka/internal/media/avc"

// This file writes Constrained Baseline H.264 (ITU-T H.264 sections 7.3 and 9.2). Every coded macroblock is
// Intra 16x16 with at most one DC coefficient per plane. At quantizer 28, a luma DC level adds exactly that level
// to each sample, and a chroma DC level adds twice that.
const (
	profileBaseline    = 66
	profileConstraints = 0xc0
	macroblockSize     = 16
	quantizer          = 28
	frameNumberBits    = 8

	nalHeaderDelta    = 0x41
	nalHeaderKeyframe = 0x65
	nalHeaderSEI      = 0x06
	nalHeaderSPS      = 0x67
	nalHeaderPPS      = 0x68

	neutralLuma    = 128
	backgroundLuma = 56
	litLuma        = 232

	// Values of mb_type in an I slice. A P slice adds intraTypeOffset.
	typeHorizontal   = 2
	typeDC           = 3
	typeDCWithChroma = 7
	intraTypeOffset  = 5
)

// backgroundChroma lists Cb and Cr DC levels. The channel selects one pair, so that channels look different.
var backgroundChroma = [...][2]int{{16, -6}, {-6, 16}, {12, 12}, {-8, -10}, {8, -14}, {-12, 8}}

func (r *rungSettings) columnCount() int { return (r.width + macroblockSize - 1) / macroblockSize }
func (r *rungSettings) rowCount() int    { return (r.height + macroblockSize - 1) / macroblockSize }

// cellSize returns the side of a picture cell in macroblocks.
func (r *rungSettings) cellSize() int { return r.columnCount() / cellColumnCount }

func buildSPS(rung *rungSettings) []byte {
	writer := bitWriter{avc.BitWriter{Buffer: []byte{nalHeaderSPS, profileBaseline, profileConstraints, byte(rung.level)}}}
	writer.WriteUnsigned(0, frameNumberBits-4, 2, 1) // ID, frame_num size, pic_order_cnt_type, reference frames
	writer.WriteBits(0, 1)                           // gaps_in_frame_num_value_allowed_flag
	writer.WriteUnsigned(rung.columnCount()-1, rung.rowCount()-1)
	writer.WriteBits(0b111, 3) // frame_mbs_only, direct_8x8_inference, frame_cropping
	writer.WriteUnsigned(0, (rung.columnCount()*macroblockSize-rung.width)/2,
		0, (rung.rowCount()*macroblockSize-rung.height)/2)
	writer.WriteBits(0b1_00000000_11, 11)    // a VUI that holds only bitstream restrictions
	writer.WriteUnsigned(0, 0, 10, 10, 0, 1) // no reordering, so decoders output each frame at once
	return writer.Finish()
}

func buildPPS() []byte {
	writer := bitWriter{avc.BitWriter{Buffer: []byte{nalHeaderPPS}}}
	writer.WriteUnsigned(0, 0)    // PPS ID, SPS ID
	writer.WriteBits(0, 2)        // CAVLC, no field order
	writer.WriteUnsigned(0, 0, 0) // one slice group, one reference per list
	writer.WriteBits(0, 3)        // no weighted prediction
	writer.WriteSigned(quantizer - 26)
	writer.WriteUnsigned(0, 0) // pic_init_qs_minus26, chroma_qp_index_offset
	writer.WriteBits(0b100, 3) // deblocking control present
	return writer.Finish()
}

// appendKeyframeSlice appends an IDR slice. Consecutive keyframes need different values of pictureID.
func appendKeyframeSlice(buffer []byte, rung *rungSettings, current *picture, pictureID int, chroma [2]int) []byte {
	const flatMacroblockCode, flatMacroblockBits = 0b011_1_1_1, 6 // typeHorizontal with no coefficient

	writer := bitWriter{avc.BitWriter{Buffer: append(buffer, nalHeaderKeyframe)}}
	writer.WriteUnsigned(0, 7, 0) // first macroblock, I slice, PPS ID
	writer.WriteBits(0, frameNumberBits)
	writer.WriteUnsigned(pictureID)
	writer.WriteBits(0, 2)     // reference picture marking
	writer.WriteUnsigned(0, 1) // slice_qp_delta, deblocking off

	cellSize := rung.cellSize()
	for row := range rung.rowCount() {
		if row == 0 {
			writer.writeMacroblock(typeDCWithChroma, backgroundLuma-neutralLuma)
			writer.writeChromaDC(chroma[0])
			writer.writeChromaDC(chroma[1])
		} else {
			writer.writeMacroblock(typeDC, 0)
		}
		cells, nextColumn := current.row(row/cellSize), 1
		for cell := 1; cells>>(cell-1) != 0; cell++ {
			if step := getLumaStep(cells, cell); step != 0 {
				writer.WriteRepeated(flatMacroblockCode, flatMacroblockBits, cell*cellSize-nextColumn)
				writer.writeMacroblock(typeHorizontal, step)
				nextColumn = cell*cellSize + 1
			}
		}
		writer.WriteRepeated(flatMacroblockCode, flatMacroblockBits, rung.columnCount()-nextColumn)
	}
	return writer.Finish()
}

// appendDeltaSlice appends a P slice that codes the cells in which the pictures differ and skips the rest.
func appendDeltaSlice(buffer []byte, rung *rungSettings, previous, current *picture, frameNumber int) []byte {
	writer := bitWriter{avc.BitWriter{Buffer: append(buffer, nalHeaderDelta)}}
	writer.WriteUnsigned(0, 5, 0) // first macroblock, P slice, PPS ID
	writer.WriteBits(uint64(frameNumber%(1<<frameNumberBits)), frameNumberBits)
	writer.WriteBits(0, 3)     // default reference list and marking
	writer.WriteUnsigned(0, 1) // slice_qp_delta, deblocking off

	cellSize, columnCount, nextAddress := rung.cellSize(), rung.columnCount(), 0
	for cellRow, cells := range current {
		changedCells := cells ^ previous[cellRow]
		for row := cellRow * cellSize; changedCells != 0 && row < (cellRow+1)*cellSize; row++ {
			for cell := 1; changedCells>>cell != 0; cell++ {
				if changedCells>>cell&1 == 0 {
					continue
				}
				address := row*columnCount + cell*cellSize
				writer.WriteUnsigned(address - nextAddress) // mb_skip_run
				writer.writeMacroblock(intraTypeOffset+typeHorizontal, getLumaStep(cells, cell))
				for range cellSize - 1 {
					writer.WriteUnsigned(0)
					writer.writeMacroblock(intraTypeOffset+typeHorizontal, 0)
				}
				nextAddress = address + cellSize
			}
		}
	}
	writer.WriteUnsigned(columnCount*rung.rowCount() - nextAddress)
	return writer.Finish()
}

// bitWriter adds the syntax of macroblocks to avc.BitWriter.
type bitWriter struct{ avc.BitWriter }

// writeMacroblock writes an Intra 16x16 macroblock whose luma differs from its prediction by lumaStep.
func (w *bitWriter) writeMacroblock(macroblockType, lumaStep int) {
	w.WriteUnsigned(macroblockType)
	w.WriteBits(0b11, 2) // chroma DC prediction, mb_qp_delta 0
	if lumaStep == 0 {
		w.WriteBits(1, 1) // coeff_token: no coefficient
		return
	}
	w.WriteBits(0b000101, 6) // coeff_token: one coefficient, no trailing one
	w.writeOnlyCoefficient(lumaStep)
}

func (w *bitWriter) writeChromaDC(level int) {
	w.WriteBits(0b000111, 6) // chroma coeff_token: one coefficient, no trailing one
	w.writeOnlyCoefficient(level)
}

// writeOnlyCoefficient writes the level and position of a block's single coefficient. The level's magnitude is at
// least 2.
func (w *bitWriter) writeOnlyCoefficient(level int) {
	code := uint64(2*level - 4)
	if level < 0 {
		code = uint64(-2*level - 3)
	}
	switch {
	case code < 14:
		w.WriteBits(1, int(code)+1)
	case code < 30:
		w.WriteBits(1<<4|(code-14), 15+4)
	default:
		w.WriteBits(1<<12|(code-30), 16+12)
	}
	w.WriteBits(1, 1) // total_zeros 0
}
