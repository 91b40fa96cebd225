package dev.convoy.index.packing;

import java.util.Arrays;

/**
 * A position in a document. One symbol selects both the {@link Transition} to the next variable and
 * the code of that variable's value.
 */
final class Context extends FrequencyTable {
  /** A definition follows in the byte stream, and then another symbol of this context. */
  static final int DEFINITION_SYMBOL = 0;

  /** The document ends, apart from padding. */
  static final int END_SYMBOL = 1;

  /** A number of raw bits ends the document. */
  static final int REMAINDER_SYMBOL = 2;

  static final int FIRST_TRANSITION_SYMBOL = 3;

  final int id;

  // By symbol.
  Transition[] transitions = new Transition[FIRST_TRANSITION_SYMBOL];
  int[] recipes = new int[FIRST_TRANSITION_SYMBOL];

  Context(int id) {
    super(FIRST_TRANSITION_SYMBOL);
    this.id = id;
  }

  /** The transition's symbols must start at {@link #getSymbolCount}. */
  void addTransition(Transition transition) {
    addSymbols(transition.getCodeCount());
    transitions = Arrays.copyOf(transitions, getSymbolCount());
    recipes = Arrays.copyOf(recipes, getSymbolCount());
    for (int code = 0; code < transition.getCodeCount(); code++) {
      transitions[transition.firstSymbol + code] = transition;
      recipes[transition.firstSymbol + code] = transition.computeRecipe(code);
    }
  }
}
