package dev.convoy.index.document;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/**
 * Turns the bits of one template into indexed values without producing the value's text. It depends
 * only on the template, the binding and the immutable parameters of the field. Immutable.
 */
final class ValuePlan {
  static final int MAX_TOKEN_COUNT = 24;

  /** For values that {@link ValueConverter} must convert from their text. */
  private static final ValuePlan GENERIC = new ValuePlan();

  /** A plan with its cache entry takes 0.3 KB, and at most 1.3 KB. */
  private static final long MAX_PLAN_COUNT = 4096;

  /** The plans of all loaded dictionaries. Shards share them, so they stay in the CPU cache. */
  private static final Cache<Key, ValuePlan> INSTANCES =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  private static final InlineTerm[] NO_TERMS = {};

  private final Kind kind;
  private final int fieldOrdinal;
  private final Binding.Role role;
  private final InlineTerm[] terms;
  private final int integerWidth;
  private final int fractionWidth;
  private final double divisor;

  /** The value of a boolean, or the sign of a number. */
  private final int constant;

  private enum Kind {
    GENERIC,
    KEYWORD,
    TEXT,
    NUMBER,
    TIMESTAMP,
    BOOLEAN
  }

  private record Key(Kind kind, int fieldOrdinal, Binding.Role role, BytesRef template) {}

  private ValuePlan() {
    this(new Key(Kind.GENERIC, 0, Binding.Role.VALUE, new BytesRef()), NO_TERMS);
  }

  private ValuePlan(Key key, InlineTerm[] terms) {
    byte[] template = key.template.bytes;
    kind = key.kind;
    fieldOrdinal = key.fieldOrdinal;
    role = key.role;
    this.terms = terms;
    int start = kind == Kind.NUMBER && template[0] == '-' ? 1 : 0;
    int scale = kind == Kind.NUMBER ? getFractionDigitCount(template, start) : 0;
    integerWidth = kind == Kind.NUMBER ? Digits.getBitWidth(template[start + 1]) : 0;
    fractionWidth = scale == 0 ? 0 : Digits.getBitWidth(scale);
    divisor = (double) Digits.getPowerOfTen(scale);
    constant =
        kind == Kind.NUMBER ? 1 - 2 * start : Arrays.equals(template, ValueScanner.TRUE) ? 1 : 0;
  }

  /** Once the process has {@link #MAX_PLAN_COUNT} plans, new templates get the generic one. */
  static ValuePlan compilePlan(Binding binding, byte[] template, Mapping mapping) {
    if (binding.targets().size() != 1 || template.length == 0) {
      return GENERIC;
    }
    MappedField field = mapping.getField(binding.targets().getFirst().ordinal());
    Kind kind = field.isVerbatim() ? selectKind(binding, field, template) : Kind.GENERIC;
    InlineTerm[] terms = NO_TERMS;
    if (kind == Kind.KEYWORD || kind == Kind.TEXT) {
      terms = parseTerms(template, kind == Kind.TEXT);
      kind = terms.length == 0 ? Kind.GENERIC : kind;
    }
    if (kind == Kind.GENERIC) {
      return GENERIC;
    }
    var key = new Key(kind, field.ordinal(), binding.role(), new BytesRef(template));
    ValuePlan plan = INSTANCES.getIfPresent(key);
    if (plan != null) {
      return plan;
    }
    INSTANCES.cleanUp();
    if (INSTANCES.estimatedSize() >= MAX_PLAN_COUNT) {
      return GENERIC;
    }
    plan = new ValuePlan(key, terms);
    INSTANCES.put(key, plan);
    return plan;
  }

  /** Returns false, having read nothing, if the value needs its text. Overwrites {@code words}. */
  boolean tryVisitValue(
      BitReader bits,
      long timeBase,
      long[] words,
      Mapping mapping,
      ValueConverter converter,
      FieldVisitor visitor) {
    if (kind == Kind.GENERIC) {
      return false;
    }
    MappedField field = mapping.getField(fieldOrdinal);
    if (kind == Kind.NUMBER) {
      converter.convertNumber(field, role, readNumber(bits), visitor);
    } else if (kind == Kind.TIMESTAMP) {
      visitor.visitLong(field, Templates.readUtcMillis(bits, timeBase));
    } else if (kind == Kind.BOOLEAN) {
      visitor.visitLong(field, constant);
    } else if (visitor instanceof FieldVisitor.OfInlineTerms inlineVisitor) {
      for (int index = 0; index < terms.length; index++) {
        terms[index].decodeTerm(bits, words, 2 * index);
      }
      if (kind == Kind.KEYWORD) {
        inlineVisitor.visitInlineKeyword(field, words[0], words[1]);
      } else {
        inlineVisitor.visitInlineTokens(field, words, terms.length);
      }
    } else {
      return false;
    }
    return true;
  }

  private double readNumber(BitReader bits) {
    double magnitude = (double) bits.readBits(integerWidth);
    if (fractionWidth > 0) {
      magnitude = (magnitude * divisor + (double) bits.readBits(fractionWidth)) / divisor;
    }
    return constant * magnitude;
  }

  private static Kind selectKind(Binding binding, MappedField field, byte[] template) {
    Binding.Target target = binding.targets().getFirst();
    if (binding.takesNumbers(field)) {
      return isExactNumber(template) ? Kind.NUMBER : Kind.GENERIC;
    }
    FieldType type = field.type();
    if (type == FieldType.DATE && target.coerce() && field.dateFormat().isIsoFirst()) {
      return Templates.isUtcMillis(template) ? Kind.TIMESTAMP : Kind.GENERIC;
    }
    if (type == FieldType.BOOLEAN) {
      return Arrays.equals(template, ValueScanner.TRUE)
              || Arrays.equals(template, ValueScanner.FALSE)
          ? Kind.BOOLEAN
          : Kind.GENERIC;
    }
    if (type == FieldType.KEYWORD
        && binding.quoted()
        && target.ignoreAbove() >= InlineTerm.MAX_BYTES) {
      return Kind.KEYWORD;
    }
    return type == FieldType.TEXT
            && binding.quoted()
            && field.analyzerName().equals(Analyzers.STANDARD)
        ? Kind.TEXT
        : Kind.GENERIC;
  }

  /** Returns whether the template is a sign, digits and a fraction that a double holds exactly. */
  private static boolean isExactNumber(byte[] template) {
    int start = template[0] == '-' ? 1 : 0;
    int scale = getFractionDigitCount(template, start);
    return (template.length - start == 2 || scale > 0)
        && template[start] == Templates.DECIMAL
        && template[start + 1] + scale <= NumberParser.MAX_EXACT_DIGITS;
  }

  private static int getFractionDigitCount(byte[] template, int start) {
    return template.length - start == 5
            && template[start + 2] == '.'
            && template[start + 3] == Templates.DECIMAL
        ? template[start + 4]
        : 0;
  }

  /** Returns no terms unless all are inline. Single spaces must separate those of a text. */
  private static InlineTerm[] parseTerms(byte[] template, boolean isText) {
    List<InlineTerm> terms = new ArrayList<>();
    for (int start = 0, end = 0; start <= template.length; start = ++end) {
      while (end < template.length && !(isText && template[end] == ' ')) {
        end += Templates.isVariable(template[end]) ? 2 : 1;
      }
      InlineTerm term = InlineTerm.parseTemplate(template, start, end, isText);
      if (term == null || terms.size() == MAX_TOKEN_COUNT) {
        return NO_TERMS;
      }
      terms.add(term);
    }
    return terms.toArray(NO_TERMS);
  }
}
