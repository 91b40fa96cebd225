package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.block.SectionType;
import java.util.List;

/** The sections of a sealed segment. docs/formats-sealed.md specifies their content. */
final class SealedSections {
  static final SectionType SUMMARY = new SectionType(0, 1, true);
  static final SectionType ROWS = new SectionType(1, 1, true);
  static final SectionType ROW_DICTIONARY = new SectionType(2, 1, true);
  static final SectionType MAPPING = new SectionType(3, 1, true);
  static final SectionType SEQ_NO_INDEX = new SectionType(4, 1, true);
  static final SectionType ENGINE_STATE = new SectionType(5, 1, true);

  /** Named by its field, as is {@link #VALUE_INDEX}. */
  static final SectionType FIELD = new SectionType(6, 1, true);

  static final SectionType VALUE_INDEX = new SectionType(7, 1, false);

  /** Named by the first field that refers to it. */
  static final SectionType BITMAP = new SectionType(8, 1, true);

  /** Belongs to the value index of the timestamps. */
  static final SectionType MIN_SEQ_NOS = new SectionType(9, 1, false);

  static final List<SectionType> ALL =
      List.of(
          SUMMARY,
          ROWS,
          ROW_DICTIONARY,
          MAPPING,
          SEQ_NO_INDEX,
          ENGINE_STATE,
          FIELD,
          VALUE_INDEX,
          BITMAP,
          MIN_SEQ_NOS);

  /** The name of a section that a file has once. */
  static final String UNNAMED = "";

  private SealedSections() {}
}
